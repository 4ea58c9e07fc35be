# HANG-47: an app that exited while libcuckoo ran could crash

**Found by.** An independent tester, sanitizers.

**Symptom.** An app returned from `main` while its client joined over https, or while another thread uploaded a spool. 34 and 26 of 100 runs died of SIGSEGV or SIGABRT.

**Cause.** `exit` ran OpenSSL's cleanup, and the destructors of two global strings, under the library's running threads.

**Fix.** When it is loaded, the library initializes OpenSSL without that cleanup. The strings are constants. None of 200 runs then crashed.
The library's other static destructors, listed from its disassembly, are empty, flush the standard streams, or delete a thread-local key of Asio.

**Cost.** OpenSSL's global memory is not freed at the exit.

**Tests.** `ProcessExitDeathTest.OpensslStaysUsableForRunningClients`, `tests/repro/api/exit_crashes_app.py`.

**Still open.** Only OpenSSL's first initialization takes that option. An app that uses OpenSSL and then loads libcuckoo with `dlopen` keeps the cleanup.
Stopping the library's threads at the exit was rejected, because a static destructor of the app may still destroy a client, which needs them.
`tests/repro/api/exit_after_late_dlopen.py` is the expected failure.
