# A gateway crashed in `pthread_detach`

**Found by** the [run on 500 machines](../scale-of-0.5.0.md), in one of 494 processes.

**Symptom.** A gateway's volume thread got a segmentation fault, and its direct clients lost their disks until a restart.

**Cause.** The kernel's log names the instruction: the read of the thread's state that follows the compare-and-swap in glibc 2.36's `pthread_detach`. Once
that swap has marked the thread as detached, the thread can exit and unmap the stack that holds its state. The gateway starts a short thread for each lookup of a host name,
and the machine had one core, so a preemption between the two instructions lets the thread finish. That the lookup was the caller is inferred: there was no core file.

**Fix.** `start_detached_thread` creates the thread detached, so its creator never accesses it again. All three uses of `std::thread::detach` now call it.

**Test.** `DetachedThreadTest` checks the thread's state at its start. The crash itself did not repeat in 73,000 detached threads of a stress program.
