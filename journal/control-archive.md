# The control archive
