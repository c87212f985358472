"""The memoize decorator, the keys of its calls and the conditions of its results."""
