"""Work outside the sync path: checkpoints, trimming, collection, repair and verification."""
