package pds

import "net/http"

// serveEmpty answers as a new host would, until the mode changes.
func (h *Host) serveEmpty(w http.ResponseWriter, r *http.Request, modeChanged <-chan struct{}) {
	blank := NewHost(h.index, h.name, &Shared{Accounts: nobody{h.shared.Accounts}, Spool: h.shared.Spool, Ring: h.shared.Ring})
	go func() {
		<-modeChanged
		blank.SetMode(Down)
	}()
	blank.ServeHTTP(w, r)
}

type nobody struct{ Accounts }

func (nobody) Find(uint32, string) (Account, bool)    { return Account{}, false }
func (nobody) List(uint32, int, int) ([]Account, int) { return nil, 0 }
