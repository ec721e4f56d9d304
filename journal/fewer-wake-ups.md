# Fewer wake-ups, messages and rounds

## Not kept: our own TLS records, and CBOR by plans

Both are in `experiments/ownwire`. Each is a second copy of what a well-kept library does, which the project does not allow for speed's sake.
