package flow

import "time"

const (
	// However many hosts a stranger's domain has, they count as so many at each node, beside their accounts.
	hostsOfDomain = 4
	// A host counts as sending for one domainPeriod or two.
	domainPeriod = 5 * time.Second
)

// domains counts the hosts that send under each stranger's domain. Names below a domain are free, so they must earn nothing.
type domains struct {
	began           time.Time
	present, before map[string]int
}

// part is how much of a host's own rates a lane gets.
func (d *domains) part(l *Lane, now time.Time) float64 {
	if l.domain == "" {
		return 1
	}
	if now.Sub(d.began) >= domainPeriod {
		d.began, d.before, d.present = now, d.present, map[string]int{}
	}
	if !l.counted.Equal(d.began) {
		l.counted = d.began
		d.present[l.domain]++
	}
	return min(1, hostsOfDomain/float64(max(d.present[l.domain], d.before[l.domain])))
}
