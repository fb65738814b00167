# From the repository's root: docker build -f deploy/Dockerfile -t chainload .
FROM rust:1.95-bookworm AS build
WORKDIR /src
COPY Cargo.toml Cargo.lock ./
COPY .cargo .cargo
COPY crates crates
# Cargo reads every member of the workspace, though it builds none of these.
COPY testing testing
COPY scripts/build-static scripts/glibc-notice scripts/licences scripts/
# Static, so that it can be copied into any other image.
RUN cp "$(scripts/build-static)" /chainload \
    && mkdir /notices \
    && scripts/glibc-notice >/notices/GLIBC-LICENSE \
    && scripts/licences --notices >/notices/THIRD-PARTY-LICENSES

# The static binary cannot load libibverbs.
FROM build AS build-dynamic
RUN cargo build --locked --profile dist --package chainload

FROM debian:bookworm-slim AS plain
# curl and jq are for node-domain.
RUN apt-get update \
    && apt-get install -y --no-install-recommends ca-certificates curl jq \
    && rm -rf /var/lib/apt/lists/*
COPY --from=build /chainload /usr/local/bin/
COPY --from=build /notices /usr/share/doc/chainload
COPY LICENSE /usr/share/doc/chainload/
COPY deploy/helm/node-domain /usr/local/bin/
ENTRYPOINT ["chainload"]
CMD ["agent"]

# With `--target rdma`, for agents that use `--rdma`.
FROM plain AS rdma
RUN apt-get update \
    && apt-get install -y --no-install-recommends ibverbs-providers \
    && rm -rf /var/lib/apt/lists/*
COPY --from=build-dynamic /src/target/dist/chainload /usr/local/bin/chainload-dynamic
ENTRYPOINT ["chainload-dynamic"]
CMD ["agent"]

FROM plain
