# Build from the repository's root: docker build -f deploy/Dockerfile -t raftsearch .
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY Cargo.toml Cargo.lock ./
COPY crates crates
RUN cargo build --release --locked

FROM debian:bookworm-slim
# Backups to S3 need the public certificate authorities.
RUN apt-get update && apt-get install --yes --no-install-recommends ca-certificates && rm -r /var/lib/apt/lists/*
RUN useradd --uid 10001 raftsearch && install -d -o raftsearch /var/lib/raftsearch
COPY --from=build /source/target/release/raftsearch /usr/local/bin/
USER 10001
VOLUME /var/lib/raftsearch
# [::] accepts both IPv6 and IPv4.
ENV RAFTSEARCH_DATA_DIR=/var/lib/raftsearch RAFTSEARCH_HTTP_ADDR=[::]:7701 RAFTSEARCH_PEER_ADDR=[::]:7801
EXPOSE 7701 7801
ENTRYPOINT ["raftsearch"]
CMD ["node"]
