# Review of the vector signatures

A language model, Claude, made this review and wrote none of the code. No person has audited it, and nothing here is a machine-checked proof.

The question was whether any input makes `sig/lanes` accept an invalid signature, refuse a valid one, or differ from the scalar path. None was found, and no code changed.

## What was read

| Part | Why it holds |
|---|---|
| Ranges | Every result gets a new register. Only `addLow` and `addHigh` work in place, always on a sum that nothing else refers to, and they add nothing negative. `above` is an arithmetic shift and `below` a mask, so they split negative limbs rightly too |
| Operands in memory | They are read late, but `write` has every limb in a register before its first store, so an output may be an input |
| `modulo` | It is used only as a factor, of which the instruction reads 52 bits, and its register is not changed afterwards |
| The primes | The signed limbs sum to 2^256 - 2^32 - 977 and 2^256 - 2^224 + 2^192 + 2^96 - 1 |
| The Montgomery step | With a lowest limb of -c, m times c is the limb's low 52 bits plus a high half. What remains is the carry less that half, which is zero for P-256 |
| `fold`, `lift` | Both add only multiples of the prime. A poor choice by `topAfterCarry` can only make `store` refuse |
| Formulas | They are the Jacobian ones. Each new Z is a multiple of the old ones, and of H in an addition, so a zero stays. Neither curve has a point with y = 0 |
| Digits | `(k - 1 + B^d) / 2` is k shifted by one with the top bit set, which is what `digit` reads. `fits` demands an odd k that is short enough |
| The split | The first half is computed from the second modulo n, so the estimate cannot make the sum wrong |
| r, s, x | An r or s that is 0 or at least n, an r below p - n, an x of p or more, a point off the curve, a wrong prefix and a digest of 0 modulo n all go to a library |
| The pool | Unused lanes hold earlier outputs, which are within the bounds of both curves. No instruction crosses lanes, and `pick` stays in its table for any index |
| Low S | `wellFormed` checks it before either path |

The lanes share one step: the batch inversion of s, by gnark-crypto, which passes over zeros. That library, avo's allocation of registers and the assembler were tested and not read.

## What was run

On a processor with AVX-512 IFMA, at 92929a1.

| Check | Result |
|---|---|
| `FuzzRoutines`, 2 minutes | 125,324 runs, no failure |
| `FuzzVerify`, twice for 2 minutes | 7,730 and 12,231 runs, no failure. Give it `-fuzzminimizetime 1x`, or it stands still for long stretches |
| `go test ./internal/atproto/sig -run Crafted -crafted 7000`, with and without the tag `libsecp256k1` | 98,000 checks, 15,468 of them valid. The vector and the scalar path both gave the verdict of a textbook verifier in `math/big` |

The last is new. It recovers a key from a chosen signature, or forges a digest for a chosen key, so r, s, the digest and x can lie beside 0, n, p, p - n, n/2 or the end of a limb.
That includes valid signatures whose point has an x of n or more, which no signer could find.

## The cluster secret

`rpc/secret.go` was read too, and nothing was found. TLS proves that the peer holds its certificate's key, and the certificate's signature covers that key.
A signature from a handshake cannot pass for a certificate's, since the signed bytes begin differently. Whoever has the old secret can join until every node has dropped it, as the manual says.

## The combs and the one-pass reader

A later model-run review compared them with 9c14d0a9, with AVX-512 and without. No verdict differed in 440,000 fuzzed frames, 57,000 edited trees that were signed again, or 95,000 crafted signatures. Those had multipliers at the combs' row ends and keys under the other curve's tag, and each was checked five times, so that tables were kept.

It found one fault, by reading. An archive placed its blocks by their digest alone, and one digest is valid under any codec. So 2 MB of empty blocks filled one run of the table: 4.0 s for a frame where it had been 41 ms, in one run on a shared machine, before any signature. Links other than the usual kind are hashed whole again.
