package model

// DIDsOf lists the DIDs of some accounts.
func DIDsOf(accounts []Account) (dids []string) {
	for i := range accounts {
		dids = append(dids, accounts[i].DID)
	}
	return dids
}
