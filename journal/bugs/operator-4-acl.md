# operator-4: `keys roll` drops the keyring's ACL

**Found by** a model that tested the operator's tools.

**How it showed.** After a roll of a keyring with mode 0600 and `u:gateway:r`, the gateway could not read it, and the file's group
could.

**Cause.** With an ACL, the mode's group bits are the ACL's mask. They were copied to a new file that had no ACL.

**Fix.** The ACL is copied, before the mode and before any secret is written. The sibling is the reverse: the new file inherits
the directory's default ACL, which the mode's group bits then switched on. That is removed if the old file had none.

Writing in place would keep every attribute, but a crash or a reader could then find half a keyring.

**Test.** `a_roll_keeps_the_keyrings_acl_and_takes_none_from_its_directory`, which failed without the fix.

**Cost.** None. Other extended attributes, such as a label, are still those of a new file in that directory.
