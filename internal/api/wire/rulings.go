package wire

// Questions answers GET /admin/cluster/rulings.
type Questions struct {
	Questions []Question `json:"questions"`
}

// Question is some rulings that a moved relay, a copy or a trial has put in the bucket, and that this relay lacks.
type Question struct {
	Name     string `json:"name"`
	Rejected bool   `json:"rejected"`
	// Counts are the subjects of each action. Rulings has the first thousand of each, in order.
	Counts  map[string]int `json:"counts"`
	Rulings []Ruling       `json:"rulings"`
}

// Ruling is what one does to one subject.
type Ruling struct {
	Action  string `json:"action"`
	Subject string `json:"subject"`
}

// Answer is the body of POST /admin/cluster/accept-rulings and reject-rulings.
type Answer struct {
	Name string `json:"name"`
}
