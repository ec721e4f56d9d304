# What a `#sync` may pass over

The checker excused every commit at or below a `#sync`, for any account whose fault allowed one and was no plain gap (K107). That would have hidden L10 and L12, and no simulated host was late or answered from a cache.

The default is now the other way round. A script that really costs commits says up to which rev (`forfeit`): those that it made invalid, erased from its stream, or sent before the directory named its host. Every other commit must be delivered, or be the one that a `#sync` names with its ops.

`scenarios/lagging-hosts.yaml` has both missing habits. At afaf386 it gave 1,260 lost commits and 12 needless resyncs for the late streams, and 15 commits thrown away for the cached heads (one run, on a busy machine).
