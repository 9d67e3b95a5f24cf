"""Export and import of a federation, for backups, restores and moves. See docs/backup-and-move.md."""
