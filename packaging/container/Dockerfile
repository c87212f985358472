# The image of all daemons and of the command line. `make image` builds it.
ARG BASE_IMAGE=debian:12-slim

FROM $BASE_IMAGE AS build
RUN apt-get update && apt-get install --yes --no-install-recommends make
COPY . /source
RUN make --directory /source deb

FROM $BASE_IMAGE
# The Helm chart's scripts use curl and jq. The daemons load libssl at their first use of TLS.
RUN --mount=from=build,source=/source/build,target=/build \
    groupadd --gid 7400 stripecache \
    && useradd --uid 7400 --gid 7400 --home-dir /var/lib/stripecache stripecache \
    && install --directory --owner 7400 --group 7400 --mode 0700 /var/lib/stripecache \
    && apt-get update \
    && apt-get install --yes --no-install-recommends curl jq libssl3 systemd-standalone-sysusers \
        /build/stripecache_*.deb \
    && rm -rf /var/lib/apt/lists/*
USER 7400:7400
WORKDIR /var/lib/stripecache
ENTRYPOINT ["stripecache"]
