"""The stored formats of arrays, tables and other objects."""
