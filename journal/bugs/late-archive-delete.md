# A late DELETE destroyed archived receipts

**Found** by an independent test of receipts, by a model. After one failed read-back, the clean-up DELETE took effect 40 s late. The object had been
indexed meanwhile, and 1,920 receipts existed nowhere.

**Cause.** The uploader deleted a key that later attempts reuse.

**Fix.** Only a prune deletes a segment's object. An upload overwrites an object whose content is invalid, and a reader that finds a
damaged object tries the others that overlap it, which was the reason for the DELETE.

**Test.** `ReceiptArchiveTest.keepsObjectWhoseFirstReadFailed`.

**Cost.** A damaged upload that is never repeated stays until it is pruned.
