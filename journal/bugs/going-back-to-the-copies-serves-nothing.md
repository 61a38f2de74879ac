# Going back from the upgrade served nothing

**Found** on `372662da` by an independent check of upgrades and permissions.

**How it showed.** With the copies of the data directories put back and f7c2f21 started, every group waited, and `status` advised `vouch --accept-loss`.

**Cause.** The later build's witnesses were still in the runtime directory, and rightly showed each copy to be old. The changelog did not mention them.

**Fix.** The changelog's way back empties the runtime directory. No code can do that, since the program that then starts is the released one.

**Cost.** None.

**Test.** [The script](../../testing/defects/going-back-to-the-copies-serves-nothing.py) takes that step only if the changelog has it. CI does not run it.
