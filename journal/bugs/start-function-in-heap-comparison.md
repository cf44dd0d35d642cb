# A random test compared a start function's scratch memory

**Found by** one failure of `engines_agree_on_arbitrary_modules`.

**Cause.** The test was wrong. The module's first turn failed, which undid its start function. That function therefore ran again in the turn that dumps the
memory, and the dump showed its write to scratch memory. Scratch memory is zeroed after each turn, so the dump of the rebuilt heap differed.

**Fix.** Until a turn has saved a header, one more turn precedes the dump. The whole memory is still compared, and the seed is saved.
