"""The implementation of the calls of Client and AsyncClient."""
