# Dataclasses without pickle, and joblib

## Problem

Functions that return a dataclass or a named tuple were shared only with `allow_pickle`, which lets any writer run code in each reader.

## Choosing the class

| option | verdict |
| --- | --- |
| Import the stored module, and call the class | The writer chooses a module's top-level code and a `__post_init__`. |
| Build a new class from the stored fields | Safe, but the result is unequal to the original and lacks its methods. |
| A registry of allowed classes | Safe, but the default would not work. |
| **A loaded class, filled without calling it** | Chosen. |

Skipping the constructor was not enough. A set of the objects calls `__hash__`, and the generated one reads the fields through descriptors and `__getattribute__`.
Freeing an object calls `__del__`, and an attribute of a lazy module imports it. The first three refuse the class, and the lookup reads only dictionaries.

An independent check then ran code after all. A stored description could pass such an object to another decoder, which called `to_series` on it, and the writer had set that attribute
to a dataclass with `__call__`. Records are now decoded only as elements of containers, never as the operand of a decoder. A class with `__call__`, and an attribute that hides a method, are refused.

With `allow_pickle=True` these objects are still pickled, because release 0.3.1 reads that, and its readers need not import the module first.

## joblib

joblib stores a function's code in one file, and clears the results when the code differs. If that file is missing, it writes the new code and keeps the results.
A backend that maps files to keys would therefore return results of old code after one eviction. Each result's key has the digest of the code instead.
joblib does not pass the code to a read, so each thread remembers the code that joblib last read or stored for the function.
A first version otherwise assumed the stored code. But `call` checks none, so a process with changed code replaced the results of the old one. Only loads assume it now.
