stripecache_add_component(storage DEPENDENCIES stripecache_coding absl::btree xxhash)
