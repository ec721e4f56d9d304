package policy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/internal/atproto/sig"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/test/atptest"
)

var (
	epoch       = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	deactivated = model.Status{Inactive: true, Reason: "deactivated"}
	home        = model.Identity{Host: "pds.example", Key: sig.Key{1}}
)

func at(seconds float64) time.Time { return epoch.Add(time.Duration(seconds * float64(time.Second))) }

// head is the commit of the nth second.
func head(n int) model.Head {
	return model.Head{Rev: atptest.RevAt(at(float64(n))), Commit: cid.Sum([]byte{byte(n)})}
}

func hostAt(n int) Answer { return Answer{Rev: head(n).Rev, Commit: head(n).Commit} }

type tweak func(*Case)

func both(change func(*model.Account)) tweak {
	return func(c *Case) { change(&c.Basis); change(&c.Current) }
}

func since(change func(*model.Account)) tweak { return func(c *Case) { change(&c.Current) } }

func reaches(n int) tweak { return since(func(a *model.Account) { a.Head = head(n) }) }

func TestJudge(t *testing.T) {
	var (
		movedOn   tweak = func(c *Case) { c.Evidence = MovedOn }
		caughtUp  tweak = func(c *Case) { c.Evidence, c.Again = CaughtUp, &c.Answer }
		stalls    tweak = func(c *Case) { c.Evidence = Stalled }
		down      tweak = func(c *Case) { c.Evidence = Down }
		exhausted tweak = func(c *Case) { c.Exhausted = true }
		daysLater tweak = func(c *Case) { c.Now = c.Now.Add(model.ReplayWindow) }
		announced       = both(func(a *model.Account) { a.Stalled = epoch })
		repeated  tweak = func(c *Case) { c.Repeated = true }
		stands    tweak = func(c *Case) { c.Again = &c.Answer }
		returned        = both(func(a *model.Account) { a.Returned = true })
		backAt9         = both(func(a *model.Account) { a.Back = head(9).Rev })
		vouched         = both(func(a *model.Account) { a.Vouched = head(5).Rev })
		againAt8  tweak = func(c *Case) { c.Again = new(hostAt(8)) }
		badlySig  tweak = func(c *Case) { c.BadSigning = Signing{head(7).Commit, home.Key} }
		later     tweak = func(c *Case) { c.Now = c.Now.Add(2 * time.Hour) }
		park            = func(a *model.Account) { a.ParkedRev = head(7).Rev }
		commits         = both(func(a *model.Account) { a.Parked = 1 })
		inactive        = both(func(a *model.Account) { a.HostStatus = deactivated })
		headless        = both(func(a *model.Account) { a.Head = model.Head{} })
		moved           = both(func(a *model.Account) { a.Moved, a.Settling = true, epoch })
		newKey          = func(a *model.Account) { a.Identity.Key = sig.Key{2} }

		inStep, differs, rewound = conclude(model.InStep), conclude(model.StatusDiffers), conclude(model.HostRewound)
		wait, resync, postponed  = Decision{Action: Wait}, Decision{Action: Resync}, Decision{Action: Postpone}
	)
	// Our head is commit 5.
	for name, test := range map[string]struct {
		answer Answer
		given  []tweak
		want   Decision
	}{
		"same head":                                {hostAt(5), nil, inStep},
		"same rev, and no commit named":            {Answer{Rev: head(5).Rev}, nil, inStep},
		"imported under a made-up rev":             {Answer{Rev: head(9).Rev, Commit: head(5).Commit}, nil, inStep},
		"ahead may be backlog":                     {hostAt(7), nil, wait},
		"ahead, and nothing is parked":             {hostAt(7), []tweak{movedOn}, wait},
		"ahead, and the stream delivers":           {hostAt(7), []tweak{reaches(7)}, inStep},
		"busy account runs past":                   {hostAt(7), []tweak{caughtUp, reaches(9)}, inStep},
		"lost last commit":                         {hostAt(7), []tweak{caughtUp, reaches(6)}, resync},
		"first commit refused":                     {hostAt(7), []tweak{headless, caughtUp}, resync},
		"forgery for a dormant account":            {hostAt(-1e6), []tweak{headless, caughtUp}, inStep},
		"refused commits, counting revs":           {hostAt(-1e6), []tweak{headless, caughtUp, func(c *Case) { c.Changed = true }}, resync},
		"parked may be out of order":               {hostAt(7), []tweak{both(park)}, wait},
		"parked for good":                          {hostAt(7), []tweak{both(park), movedOn}, resync},
		"parked only after the answer":             {hostAt(7), []tweak{since(park), movedOn}, postponed},
		"parked, but that gap has closed":          {hostAt(9), []tweak{both(park), movedOn, reaches(7)}, wait},
		"calls trail the stream":                   {hostAt(5), []tweak{both(park)}, postponed},
		"parked commit was withdrawn":              {hostAt(5), []tweak{both(park), repeated}, inStep},
		"same head, but commits are parked":        {hostAt(5), []tweak{both(park), commits, repeated, movedOn}, resync},
		"behind, but commits are parked":           {hostAt(3), []tweak{both(park), commits, repeated, movedOn}, resync},
		"parked, and being read again":             {hostAt(7), []tweak{both(park), movedOn, both(func(a *model.Account) { a.Rereading = true })}, wait},
		"listed, and moved":                        {hostAt(5), []tweak{headless, moved, caughtUp, both(func(a *model.Account) { a.Listed = hostAt(5).Listed() })}, inStep},
		"listed, and silent since":                 {hostAt(-5), []tweak{headless, caughtUp, both(func(a *model.Account) { a.Listed = hostAt(-5).Listed() })}, inStep},
		"behind once":                              {hostAt(3), nil, postponed},
		"behind twice":                             {hostAt(3), []tweak{repeated}, wait},
		"behind for good":                          {hostAt(3), []tweak{repeated, caughtUp}, rewound},
		"behind, and then not":                     {hostAt(3), []tweak{repeated, caughtUp, func(c *Case) { c.Again = new(hostAt(5)) }}, postponed},
		"returned, and at the parked commit":       {hostAt(7), []tweak{both(park), commits, returned}, conclude(model.Named)},
		"returned, and at a commit of its absence": {hostAt(7), []tweak{both(park), commits, returned, both(func(a *model.Account) { a.Back = head(8).Rev })}, Decision{Action: AskAgain}},
		"returned, and further on":                 {hostAt(8), []tweak{both(park), commits, returned, movedOn}, wait},
		"returned, and without it":                 {hostAt(5), []tweak{both(park), commits, returned, stands}, postponed},
		"returned, and long without it":            {hostAt(5), []tweak{both(park), commits, returned, exhausted}, Decision{Action: AskAgain}},
		"returned, and without it for good":        {hostAt(5), []tweak{both(park), commits, returned, exhausted, stands}, conclude(model.Named)},
		"returned, and its old head has moved on":  {hostAt(7), []tweak{both(park), commits, returned, backAt9, againAt8}, Decision{Action: MoveOn}},
		"returned, and a head has counted":         {hostAt(7), []tweak{both(park), commits, returned, backAt9, vouched}, conclude(model.Named)},
		"returned, and its stream is down":         {hostAt(8), []tweak{both(park), commits, returned, down}, conclude(model.Stalled)},
		"another commit at our rev":                {Answer{Rev: head(5).Rev, Commit: head(4).Commit}, []tweak{repeated, caughtUp}, resync},
		"rewound, and then at our rev":             {Answer{Rev: head(5).Rev, Commit: head(4).Commit}, []tweak{repeated, caughtUp, both(func(a *model.Account) { a.Rewound = true })}, resync},
		"a badly signed one at our rev":            {Answer{Rev: head(5).Rev, Commit: head(7).Commit}, []tweak{repeated, caughtUp, badlySig}, rewound},
		"behind, but our head moves":               {hostAt(3), []tweak{repeated, reaches(6)}, postponed},
		"rev in the future":                        {hostAt(1000), []tweak{caughtUp}, postponed},
		"future has come":                          {hostAt(1000), []tweak{caughtUp, later}, resync},
		"bad export is not fetched again":          {hostAt(7), []tweak{caughtUp, badlySig}, postponed},
		"bad export, then a write":                 {hostAt(8), []tweak{caughtUp, badlySig}, resync},
		"bad export, then a new key":               {hostAt(7), []tweak{caughtUp, badlySig, both(newKey)}, resync},
		"identity changed meanwhile":               {hostAt(7), []tweak{caughtUp, since(newKey)}, postponed},
		"inactive once, and it has written":        {Answer{Status: deactivated}, []tweak{inactive, commits}, postponed},
		"inactive twice, and it has written":       {Answer{Status: deactivated}, []tweak{inactive, commits, repeated}, inStep},
		"only notices come":                        {hostAt(7), []tweak{stalls}, conclude(model.Stalled)},
		"only notices, and that is told":           {hostAt(7), []tweak{stalls, announced}, wait},
		"only notices for hours":                   {hostAt(7), []tweak{stalls, announced, later}, resync},
		"only notices behind a gap":                {hostAt(7), []tweak{stalls, both(park), commits}, resync},
		"the stream is down":                       {hostAt(7), []tweak{down}, conclude(model.Stalled)},
		"down for hours":                           {hostAt(7), []tweak{down, announced, later}, postponed},
		"down for days":                            {hostAt(7), []tweak{down, announced, daysLater}, resync},
		"down, and deleted":                        {Answer{Status: model.Deleted}, []tweak{down, stands}, conclude(model.Stalled)},
		"back with a backlog, days later":          {hostAt(7), []tweak{announced, daysLater}, wait},
		"a bad head holds parked commits":          {hostAt(7), []tweak{caughtUp, badlySig, both(park), commits}, postponed},
		"but not for ever":                         {hostAt(7), []tweak{caughtUp, badlySig, both(park), commits, exhausted}, resync},
		"restored, and active at its host":         {Answer{}, []tweak{both(func(a *model.Account) { a.StatusUnknown = true })}, differs},
		"no head is no rewind":                     {Answer{}, []tweak{repeated, caughtUp}, postponed},
		"a commit went by in a takedown":           {hostAt(-1e6), []tweak{headless, caughtUp, both(func(a *model.Account) { a.Shown = 1 })}, resync},
		"both inactive":                            {Answer{Status: deactivated}, []tweak{inactive}, inStep},
		"both inactive, no reason given":           {Answer{Status: model.Status{Inactive: true}}, []tweak{inactive}, inStep},
		"deactivation may be backlog":              {Answer{Status: deactivated}, []tweak{both(park), movedOn}, wait},
		"restored, and inactive at its host":       {Answer{Status: deactivated}, []tweak{both(func(a *model.Account) { a.StatusUnknown = true }), stands}, differs},
		"lost deactivation":                        {Answer{Status: deactivated}, []tweak{caughtUp}, differs},
		"a status is asked for again":              {Answer{Status: deactivated}, []tweak{caughtUp, func(c *Case) { c.Again = nil }}, Decision{Action: AskAgain}},
		"the status only trailed":                  {Answer{Status: deactivated}, []tweak{caughtUp, func(c *Case) { c.Again = new(hostAt(5)) }}, postponed},
		"lost activation comes before gap":         {hostAt(7), []tweak{inactive, caughtUp}, differs},
		"newer status on the stream":               {Answer{Status: deactivated}, []tweak{caughtUp, since(func(a *model.Account) { a.StatusSeq = 9 })}, postponed},
		"deleted":                                  {Answer{Status: model.Deleted}, []tweak{inactive, caughtUp}, differs},
		"not found, and never relayed":             {Answer{Status: model.Deleted}, []tweak{headless}, inStep},
		"not found just after a move":              {Answer{Status: model.Deleted}, []tweak{moved, caughtUp}, postponed},
		"not yet activated after a move":           {Answer{Status: deactivated}, []tweak{moved, caughtUp}, postponed},
		"never activated after a move":             {Answer{Status: deactivated}, []tweak{moved, caughtUp, later}, differs},
		"activated unannounced":                    {hostAt(5), []tweak{inactive, moved, caughtUp}, differs},
	} {
		account := model.Account{Identity: home, Head: head(5), Mark: 1}
		c := Case{Basis: account, Current: account, Answer: test.answer, HostAdded: epoch, Now: at(10)}
		for _, change := range test.given {
			change(&c)
		}
		got := Judge(&c)
		require.Equal(t, got.Action == Postpone, got.Reason != "", name)
		got.Reason = ""
		require.Equal(t, test.want, got, name)
	}
}

func TestSuspect(t *testing.T) {
	host := model.Host{Name: home.Host, Added: at(4)}
	known, listed := model.Account{Identity: home, Head: head(5)}, model.Account{Identity: home, Listed: hostAt(2).Listed()}
	for name, test := range map[string]struct {
		account model.Account
		listed  Answer
		want    bool
	}{
		"in step":                       {known, hostAt(5), false},
		"ahead":                         {known, hostAt(6), true},
		"behind":                        {known, hostAt(3), true},
		"other status":                  {known, Answer{Status: deactivated}, true},
		"both inactive":                 {model.Account{Identity: home, Head: head(5), HostStatus: deactivated}, Answer{Status: deactivated}, false},
		"already marked":                {model.Account{Identity: home, Head: head(5), Mark: 1}, hostAt(6), true},
		"moved away":                    {model.Account{Identity: model.Identity{Host: "new.example"}, Head: head(5)}, hostAt(6), false},
		"a did:web may have moved here": {model.Account{DID: "did:web:a.example", Identity: model.Identity{Host: "old.example"}, Head: head(5)}, hostAt(6), true},
		"unknown, and long quiet":       {model.Account{}, hostAt(3), false},
		"unknown, and wrote":            {model.Account{}, hostAt(5), true},
		"unknown, and inactive":         {model.Account{}, Answer{Status: deactivated, Rev: head(5).Rev}, false},
		"announced, with a counter":     {model.Account{Identity: home, StatusSeq: 1}, Answer{Rev: 3}, true},
		"rewound, and back":             {model.Account{Identity: home, Head: head(5), Rewound: true}, hostAt(5), true},
		"listed, and came with it":      {model.Account{Identity: home, Listed: hostAt(5).Listed(), Moved: true, StatusSeq: 1}, hostAt(5), false},
		"listed, and wrote it here":     {model.Account{Identity: home, Listed: hostAt(5).Listed(), StatusSeq: 1}, hostAt(5), true},
		"listed, and the same":          {listed, hostAt(2), false},
		"listed, with a new head":       {listed, hostAt(3), true},
		"listed, and now inactive":      {listed, Answer{Status: deactivated}, true},
		"status alone, long quiet":      {model.Account{Identity: home, StatusSeq: 1}, hostAt(3), false},
	} {
		require.Equal(t, test.want, Suspect(&test.account, test.listed, host), name)
	}
}

// The deletion has taken the activation out of the host's stream.
func TestADeletionAfterAnUndatedMoveAwaitsNoActivation(t *testing.T) {
	for answer, action := range map[model.Status]Action{model.Absent: Wait, {Inactive: true, Reason: "deactivated"}: Postpone} {
		now := time.Unix(1_800_000_000, 0)
		a := model.Account{Mark: 1, StatusSeq: 1, Settling: now, Undated: true, Hint: model.Hint{Status: model.Deleted}}
		require.Equal(t, action, Judge(&Case{Basis: a, Current: a, Answer: Answer{Status: answer}, Now: now}).Action)
	}
}
