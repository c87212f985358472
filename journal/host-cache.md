# One copy of each value for a host

[docs/host-cache.md](../docs/host-cache.md) describes the design.
