"""Finds the inputs of a call that are not among its arguments."""
