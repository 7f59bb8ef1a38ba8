# Missing and mismatched libraries

## OpenSSL

Only `libcrypto.so.3` was tried. A host with OpenSSL 4 silently used the JDK's cipher, which allocates for each packet.
Now `libcrypto.so.4` is tried next, and a fallback logs one warning with the reason for each name (`LibcryptoTest`).
With only OpenSSL 4, an idle agent allocated 13.85 MB/s before and 1.84 after, 15 s after its start (three members on three cores, one run each).

The unversioned `libcrypto.so` was rejected, because it may have any ABI. OpenSSL 1.1 lacks the functions that check for a provider,
so it gets the warning. Refusing to start would stop clusters that work.

## Agrona

The version check tests behaviour, since a shaded Agrona has no version. Agrona 2.0.1 does not link on JDK 25, so the check itself threw
`NoSuchMethodError`. Any `LinkageError` in it now gives the error that names the required version (`PlatformsTest.agronaThatDoesNotLinkIsRefused`).
