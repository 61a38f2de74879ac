# A message that outlived an exchange of disks

`lying::a_group_that_is_formed_anew_halts_and_so_does_its_predecessor_if_that_comes_back` exchanged the disks in no time. When a change shifted its timing, a message of the later group reached the earlier one.
That rightly stopped for having two histories, and the script failed for want of a commit. It is about a group that only a shard can expose, so the machines now stay off for 10 ms.

It also demanded a commit from the earlier group while the seats were silent. Now that [a group leaps after a loss](../bugs/merge-hides-a-gap.md), the other stores rightly prevent that. So they restart, and forget the term. The script's demands are the same.

A model that wrote none of it read both, and found the old one wrong and the new one as strict.
