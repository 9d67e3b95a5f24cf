"""The coordinator's side of a sync: distributing an upload and assembling its model."""
