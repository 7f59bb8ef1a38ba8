# K58: a member does not join through seeds that prove nothing

Admitted by the manual, and not changed. If one of two seeds answers for a cluster that has never known the other, that may be a
foreign cluster at a reused address. If the only seed has moved, it may be a copy in a test environment. In both cases the member
has no further evidence, and joining could put a production directory into the wrong cluster. It waits, names the cause, and joins
once `seeds` is corrected.
