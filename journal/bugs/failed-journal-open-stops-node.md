# A node exited when it could not open the history's journal

**Found by** an independent tester (a model) who checked whether the fixes of earlier releases still hold.

**Symptom.** One ENFILE or ENOMEM from `open` at a checkpoint stopped the node. So did EMFILE for over 10 s.

**Cause.** The journal is opened at each checkpoint. `open_descriptor` waited only for EMFILE, and `write_checkpoint` postponed a checkpoint only for a full disk.

**Fix.** The three errors form one class, `SHORTAGE_ERRORS`. Every `open_descriptor` waits 10 s for its end, and after that the checkpoint fails and is repeated, as on a full disk.

**Cost.** During a shortage of over 10 s the status shows the node as `disk_full`, and only its log has the true cause. The scrubs can still report a longer shortage as damage.

**Test.** `test_checkpoint_is_repeated_after_a_shortage`.
