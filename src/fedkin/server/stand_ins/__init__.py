"""Blends a slice that none of its holders can blend. See journal/lost-slice.md.

All other nodes *stand in*: each decodes the slice of some uploads, and blends one part of the slice of all.
Decoded bytes stay in memory, so they never count toward durability.
"""
