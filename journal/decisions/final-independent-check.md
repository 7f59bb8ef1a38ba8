# The final independent check

The method is in [the manual](../../docs/internals/black-box-check.md).
