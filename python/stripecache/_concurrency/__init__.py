"""Event loops, threads and forks, on which all other subpackages depend."""
