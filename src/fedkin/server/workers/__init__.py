"""The processes that move and compute on a node's parameter bytes. See journal/worker-processes.md."""
