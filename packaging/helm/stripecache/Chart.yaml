apiVersion: v2
name: stripecache
description: A distributed, erasure-coded, in-memory cache for large objects
type: application
version: 0.4.0
appVersion: 0.4.0
kubeVersion: ">=1.27.0-0"
