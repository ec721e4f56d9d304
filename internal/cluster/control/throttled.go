package control

// WhyThrottled is "" for a host that neither waits nor has accounts held.
func (h *HostInfo) WhyThrottled() string {
	if h.Report.Throttle == 0 && h.Held > 0 {
		return "it has its limit of accounts, so newer ones are held"
	}
	return h.Report.Throttle.String()
}
