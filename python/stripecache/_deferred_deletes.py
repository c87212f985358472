"""Postpones the deletes with which PyArrow empties a partition until its new file is complete.

A failed write then keeps the old partition. The deletes of several partitions also overlap, whereas
PyArrow issues them one after another.
"""

import threading
import weakref
from collections.abc import Callable


class PartitionDeletes:
    def __init__(self) -> None:
        self.keys: list[str] = []
        self._lock = threading.Lock()

    def delete_files(self, delete_file: Callable[[str], None], replaced_key: str) -> None:
        """Call it before each set in the partition, which a later delete could otherwise undo."""
        with self._lock:
            while self.keys:
                if self.keys[-1] != replaced_key:
                    delete_file(self.keys[-1])
                self.keys.pop()


class DeferredDeletes:
    def __init__(self) -> None:
        # Both are by directory. An entry of the second ends with the directory's last open file.
        self._emptied_partitions: dict[str, PartitionDeletes] = {}
        self._open_partitions: weakref.WeakValueDictionary[str, PartitionDeletes] = (
            weakref.WeakValueDictionary()
        )

    def add_key(self, key: str) -> None:
        directory = key.rpartition("/")[0]
        deletes = self._emptied_partitions.setdefault(directory, PartitionDeletes())
        deletes.keys.append(key)
        self._open_partitions[directory] = deletes

    def open_partition(self, key: str) -> PartitionDeletes | None:
        """Returns the deletes that must precede the set of `key`."""
        directory = key.rpartition("/")[0]
        return self._emptied_partitions.pop(directory, None) or self._open_partitions.get(directory)
