"""The implementation of stripecache.filesystem."""
