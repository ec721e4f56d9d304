package jetstream

import _ "embed" // for the dictionary

// DictionaryID is in Dictionary's header, and in that of each frame made with it.
const DictionaryID = 2027010801

// Dictionary compresses the second version's messages with zstd. Clients keep it by its id, so it must never change.
// experiments/dictionary trained it.
//
//go:embed dictionary.zdict
var Dictionary []byte
