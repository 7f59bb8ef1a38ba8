# K57: a seed that loses its directory during `init` blocks the creation

Admitted by the manual, and not changed. The creator cannot tell a seed that never saved the creation record from one that saved
it, took part in the open cluster and was erased later, while its own directory is an old copy. Starting over by itself could thus
create a second cluster. `init` refuses, and says what to do. The cluster has no data at that point, so no promise is broken.
