# Bug 88: `stategrid run` sent the secret to another local user

**Found by** independent model-run testing of the limits and guards.

**How it showed.** Another user created the run's directory in shared memory first, connected to a control socket in it, and
received the worker's settings.

**Cause.** The name is a hash of the output path, and an existing directory was accepted with any owner and mode.

**Fix.** The launcher requires a real directory of its own user with mode 0700, and cleans up only such directories. Nobody else
can then reach or replace the sockets, so they need no check of their peer.

**Cost.** Another user can still occupy the name. The run is then refused, with the option that avoids it.

**Test.** `RunCommandTest.refusesRunDirectoryThatOtherUsersCanEnter`.
