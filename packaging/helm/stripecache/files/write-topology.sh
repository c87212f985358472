#!/bin/sh
# Writes the rack and zone of the host HOST_NAME, from its labels RACK_LABEL and ZONE_LABEL, to a
# configuration file. The downward API offers no labels of a host besides its zone and region.
set -eu
case $KUBERNETES_SERVICE_HOST in
*:*) server="[$KUBERNETES_SERVICE_HOST]" ;;
*) server=$KUBERNETES_SERVICE_HOST ;;
esac
# The token passes through standard input, because other users can read a command line.
host=$(printf 'Authorization: Bearer %s' "$(cat /run/api/token)" |
  curl --silent --show-error --fail --max-time 10 --retry 5 --cacert /run/api/ca.crt \
    --header @- "https://$server:$KUBERNETES_SERVICE_PORT/api/v1/nodes/$HOST_NAME")
printf %s "$host" | jq --raw-output '
  def get_label(name): .metadata.labels[name] | select(. != null and . != "");
  "rack = \(get_label(env.RACK_LABEL) // env.HOST_NAME)", "zone = \(get_label(env.ZONE_LABEL))"
' >/run/topology/node.conf
