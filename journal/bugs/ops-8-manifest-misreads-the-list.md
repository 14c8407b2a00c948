# The manifest's pods could not start with lists that the gateway reads

**Found by** a model that tested the operator's procedures. Tabs, commas, aligned numbers or a commented line gave status 2.

**Cause.** It found `--id` by single spaces.

**Fix.** It drops comments, and takes the leading number of the line with its address.

**Test.** Only the script, in which 5 of 5 lists now start.

**Cost.** None.
