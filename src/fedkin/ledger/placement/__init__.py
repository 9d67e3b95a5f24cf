"""Which nodes store an upload, and how many must confirm it. No module here performs I/O."""
