# Unfinished changes

These commits are in the history, but their changes are not in the tree. A merge of one therefore does nothing: cherry-pick it.

## Coding on a gateway's senders: e865fc23 and 832ca4db

[gateway-volume-thread.md](gateway-volume-thread.md) has their gain. The complete tests have not run on them.
