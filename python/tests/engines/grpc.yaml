grpc: true
