package plan

// Recursion is a query of WITH RECURSIVE. It returns the rows of Initial, and then those of
// Step for as long as there are any. Within Step, a WithScan of ID gives the rows of the turn
// before. Unless All is set, a row that was returned already is dropped.
type Recursion struct {
	ID            int
	All           bool
	Initial, Step Node
	Columns       []Column
}

// Output implements Node.
func (n *Recursion) Output() []Column { return n.Columns }

func (n *Recursion) rewrite(r Rewriter) Node {
	return &Recursion{n.ID, n.All, r.node(n.Initial), r.node(n.Step), n.Columns}
}
