# A read error in the disk marker or the membership state ends every start

**Found by** an independent tester (a model) of the core, by reading. With `EIO` injected, the node exited at each start.

**Cause.** Damaged content was handled, but a read error was not.

**Fix.** `EIO` counts as damaged content: the disk is taken for a copy or for an old one, and the node gets a new member and rewrites the file. A one-node cluster still refuses an unreadable
membership state, since it has no peer. Any other error of the marker is now an exit with its cause.

**Cost.** A transient read error costs a replacement. In the marker of a one-node cluster it suspends the federations.

**Test.** `test_node_with_an_unreadable_file_rejoins_with_a_new_member`.
