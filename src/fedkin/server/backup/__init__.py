"""The continuous backup in the archive, and the restore from it. See journal/continuous-backup.md."""
