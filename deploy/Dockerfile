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

FROM debian:bookworm-slim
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
