# A wheel that installs anywhere

## Problem

A wheel built on Debian 12 needed six system libraries in Debian 12's versions, and glibc 2.35 for
`epoll_pwait2`. It failed to import on Debian 13.

## Options

| option | outcome |
| --- | --- |
| `auditwheel repair` of the Debian build | Not built. It keeps Debian 12's glibc and libstdc++ as the minimum, which excludes RHEL 9 |
| The manylinux container images | Not built. They need a container runtime, and each library compiled from source |
| conda-forge's compiler with a glibc 2.28 sysroot, and its shared C++ libraries | Rejected. Its shared Abseil needs `GLIBCXX_3.4.30`, and auditwheel does not bundle libstdc++ |
| The same compiler, with static libstdc++ and Abseil, header-only fmt and spdlog, and bundled C libraries | Chosen |
| One wheel for all Python versions, through the stable ABI | pybind11 does not support it. All versions share one build directory instead |

## Failures

- Without pins the solver paired spdlog 1.10 with fmt 12, which does not compile. The script pins the
  versions closest to Debian's, so that code which builds there builds here.
- glibc 2.28 has no wrappers for `gettid` and `epoll_pwait2`. `packaging/manylinux.h` supplies them.
- CMake's FindPython fails when a cached build directory gets another interpreter, so the script
  deletes the cache and keeps the objects.
- A later use of `MADV_POPULATE_WRITE` broke the build unnoticed, because only Debian's headers were
  checked. CI now builds one wheel beside its other stages, for about 11 minutes of CPU, and runs it.
