# No test builds this image, and it has never been built.
#
#   podman build --tag tollway --build-arg TOLLWAY_COMMIT="$(git rev-parse HEAD)" .
#   podman run --network host --volume /var/lib/tollway:/var/lib/tollway:U --restart always tollway
#
# Any other command, such as `doctor --dir node`, goes after the image's name.

FROM docker.io/library/rust:1-bookworm AS build
WORKDIR /source
COPY . .
ARG TOLLWAY_COMMIT
# The image's own compiler will do, so rustup need not fetch the channel that this file names.
RUN rm rust-toolchain.toml && cargo build --release --locked --package tollway

FROM docker.io/library/debian:bookworm-slim
RUN apt-get update \
    && apt-get install --yes --no-install-recommends ca-certificates tzdata \
    && rm --recursive /var/lib/apt/lists \
    && useradd --uid 9000 --user-group --home-dir /var/lib/tollway tollway \
    && install --directory --owner tollway --group tollway --mode 0700 /var/lib/tollway
COPY --from=build /source/target/release/tollway /usr/local/bin/tollway
USER tollway
WORKDIR /var/lib/tollway
# The node's folder and the network's. Without a lasting volume, each new container would be a wiped node.
VOLUME /var/lib/tollway
EXPOSE 9000 9001
ENTRYPOINT ["tollway"]
CMD ["node", "--dir", "node"]
