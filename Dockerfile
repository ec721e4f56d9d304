#   docker build --build-arg VERSION="$(git describe --always)" -t driftwood .
#   docker run -p 127.0.0.1:2470:2470 -v driftwood:/data --ulimit nofile=1048576 \
#     -e DRIFTWOOD_ADMIN_PASSWORD driftwood serve --plc-url https://plc.directory

FROM golang:1.26-bookworm AS build
RUN apt-get update && apt-get install -y --no-install-recommends libsecp256k1-dev
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
ARG VERSION=dev
RUN make release && mkdir /empty

FROM scratch
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /src/bin/driftwood /usr/local/bin/
COPY --from=build --chown=65532:65532 /empty /data
USER 65532:65532
ENV DRIFTWOOD_DATA=/data DRIFTWOOD_LISTEN=0.0.0.0:2470
VOLUME /data
EXPOSE 2470
ENTRYPOINT ["/usr/local/bin/driftwood"]
CMD ["serve"]
