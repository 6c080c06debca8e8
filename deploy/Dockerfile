# Build from the repository's root: docker build -f deploy/Dockerfile -t raftsearch .
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY Cargo.toml Cargo.lock ./
COPY crates crates
RUN cargo build --release --locked

FROM debian:bookworm-slim
RUN useradd --uid 10001 raftsearch && install -d -o raftsearch /var/lib/raftsearch
COPY --from=build /source/target/release/raftsearch /usr/local/bin/
USER 10001
VOLUME /var/lib/raftsearch
ENV RAFTSEARCH_DATA_DIR=/var/lib/raftsearch RAFTSEARCH_HTTP_ADDR=0.0.0.0:7701 RAFTSEARCH_PEER_ADDR=0.0.0.0:7801
EXPOSE 7701 7801
ENTRYPOINT ["raftsearch"]
CMD ["node"]
