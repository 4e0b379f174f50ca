# Bug 149: an import repeated after a restore issued SQNs again

**Found by.** A model testing the operator's tools.

**How it showed.** A file with `sqn` was imported after the backup, and again after the restore, as `restore` advises. The new home issued the same 3 SQNs as
the old.

**Cause.** The margin was a floor. That covers a subscriber who counted from zero, and not one who counted from a higher SQN of the file's.

**Fix.** In a restored federation a given SQN is raised by the margin, for subscribers that exist too. The sum is the same each time, so a repeated import
changes nothing.

**Cost.** A client that reads an SQN and writes it back raises it by a margin. A SIM that finds the step too large resynchronises once.

**Test.** `TestAnImportThatIsRepeatedAfterARestoreReissuesNoSQN`, in test/operator.
