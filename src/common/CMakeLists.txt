stripecache_add_component(common DEPENDENCIES fmt::fmt absl::flat_hash_map absl::inlined_vector
                                              absl::strings Threads::Threads)
