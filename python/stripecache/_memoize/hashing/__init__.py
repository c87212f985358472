"""Digests of data and code that are equal in all processes."""
