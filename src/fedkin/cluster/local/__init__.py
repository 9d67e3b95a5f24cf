"""The nodes of one cluster as child processes on loopback."""
