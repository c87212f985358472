// The functions and constants that glibc 2.28 lacks. The wheel build includes this in every file.
#pragma once

#include <linux/close_range.h>
#include <sys/epoll.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>

#define MADV_POPULATE_WRITE 23

inline pid_t gettid() { return static_cast<pid_t>(syscall(SYS_gettid)); }

inline int close_range(unsigned first, unsigned last, int flags) {
  return static_cast<int>(syscall(SYS_close_range, first, last, flags));
}

inline int epoll_pwait2(int epoll, epoll_event* events, int max_event_count,
                        const timespec* timeout, const sigset_t* signal_mask) {
  constexpr long kSystemCallNumber = 441;
  return static_cast<int>(
      syscall(kSystemCallNumber, epoll, events, max_event_count, timeout, signal_mask, _NSIG / 8));
}
