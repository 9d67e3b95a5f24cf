"""The node's etcd member: its process, its files, its leadership and its maintenance."""
