package wire

// Backfill is the answer of /xrpc/_backfill.
type Backfill struct {
	// Kept are patterns of collections, or * for all. Those that are Importing cannot be had yet.
	Kept      []string `json:"kept"`
	Importing []string `json:"importing"`
	// Imported is how many of about so many Accounts the last import has dealt with.
	Imported int64 `json:"imported"`
	Accounts int64 `json:"accounts"`
	Rows     int64 `json:"rows"`
	Bytes    int64 `json:"bytes"`
	// Budget is the room for those bytes, or 0 if it has no limit. Unkept counts the accounts with records that it has left out.
	Budget int64 `json:"budgetBytes"`
	Unkept int64 `json:"unkept"`
	Behind int64 `json:"eventsBehind"`
	Unfit  int64 `json:"unfitRecords"`
	// UnlistedHosts may have accounts that the relay does not know, so Owed lacks those. UnlistedHostnames is a page of them.
	UnlistedHosts     int64    `json:"unlistedHosts"`
	UnlistedHostnames []string `json:"unlistedHostnames"`
	HostCursor        int64    `json:"hostCursor,omitempty,string"`
	// Owed counts the accounts whose records may be missing or outdated, and OwedDIDs is a page of them.
	Owed     int64    `json:"owed"`
	OwedDIDs []string `json:"owedDids"`
	Cursor   string   `json:"cursor,omitempty"`
}

// Records is what a cluster's status says of the kept records. The fields mean what Backfill's do.
type Records struct {
	Kept          []string `json:"kept"`
	Importing     []string `json:"importing,omitempty"`
	Imported      int64    `json:"imported"`
	Rows          int64    `json:"rows"`
	Bytes         int64    `json:"bytes"`
	Budget        int64    `json:"budgetBytes"`
	Unkept        int64    `json:"unkept"`
	Behind        int64    `json:"eventsBehind"`
	Owed          int64    `json:"owed"`
	UnlistedHosts int64    `json:"unlistedHosts"`
}
