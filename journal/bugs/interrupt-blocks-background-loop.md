# A `KeyboardInterrupt` blocked the background loop for good

**Found by** the last rerun of the script for [the leaked file lock](interrupt-leaks-lock.md), which had passed in earlier runs. Release 0.5.0 has the same code.

**Symptom.** After 342 interrupted calls of `fit`, the next one waited forever in `run_blocking`. No other thread was in fedkin's code.

**Cause.** `concurrent.futures.Future` guards its state with a `threading.Condition`, whose `__enter__` and `__exit__` are Python functions. An interrupt at their boundaries leaves the lock with the calling thread.
The loop's thread then waits for it when it delivers the result, and so does every later call of every client in the process. The script's own stack does not show that thread. A test that interrupts each function boundary in turn does.

**Fix.** The caller waits on a `queue.SimpleQueue`, which is written in C and holds no lock between bytecodes.

**Cost.** The time is not measured. An independent tester (a model) who read the fix found that a call on gevent's native thread pool now raises `LoopExit`, probably since gevent replaces that queue. That is open, and the hang was judged worse.
A coroutine that ends cancelled now raises asyncio's `CancelledError`, and not that of `concurrent.futures`.

**Test.** `test_call_after_an_interrupt_at_any_function_boundary_returns`.
