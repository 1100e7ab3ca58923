package bind

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/sql/builtin"
	"shoal/internal/sql/parse"
	"shoal/internal/sql/plan"
	"shoal/internal/system/cpu"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// Literals says what a plan assumes of its statement's literals, and how the
// lifted ones become its parameters.
type Literals struct {
	pins  []pin
	twins []twin
	slots []slot
}

// pin requires a literal to be written as it was when the plan was made.
type pin struct {
	literal int
	source  string
	// liftable is set if the literal was read as an ordinary value.
	liftable bool
}

// twin requires two literals to be equal, because they share a parameter.
type twin struct{ first, second int }

// slot is a lifted literal.
type slot struct {
	literal int
	input   *builtin.Function
	// opaque is the value of a literal that only the parser can read. That one is pinned too.
	opaque string
	// interval, unless it is NULL, is the value of the text with which the plan was made.
	interval     types.Value
	intervalText string
}

func (s *slot) text(literal parse.Literal) string {
	if s.opaque != "" {
		return s.opaque
	}
	return literal.Value()
}

// PinAll returns the Literals that fit only the given ones.
func PinAll(literals []parse.Literal) Literals {
	tracker := newLiteralTracker(literals)
	return tracker.finish()
}

// Fit reports whether the plan is right for a statement that has its shape and
// the given literals.
func (l *Literals) Fit(literals []parse.Literal) bool {
	for _, p := range l.pins {
		if literals[p.literal].Source != p.source {
			return false
		}
	}
	for _, t := range l.twins {
		if literals[t.first].Source != literals[t.second].Source {
			return false
		}
	}
	return true
}

// MostVaried returns the literals that could be lifted, are not among known, and take
// the most values in some plans of one shape.
func MostVaried(plans []*Literals, known []int) (varied []int) {
	values := map[int]map[string]bool{}
	for _, l := range plans {
		for _, p := range l.pins {
			if !p.liftable || slices.Contains(known, p.literal) {
				continue
			}
			if values[p.literal] == nil {
				values[p.literal] = map[string]bool{}
			}
			values[p.literal][p.source] = true
		}
	}
	most := 2
	for literal, distinct := range values {
		if len(distinct) > most {
			most, varied = len(distinct), nil
		}
		if len(distinct) == most {
			varied = append(varied, literal)
		}
	}
	return varied
}

// PinnedBytes returns the size of the literals that the plan holds.
func (l *Literals) PinnedBytes() (size int) {
	for _, p := range l.pins {
		size += len(p.source)
	}
	return size
}

// NameThePresent reports whether a lifted literal is a time such as 'now' or 'today'.
func (l *Literals) NameThePresent(source *parse.Statement) bool {
	return slices.ContainsFunc(l.slots, func(s slot) bool {
		return holdsTimes(s.input.Result) && builtin.NamesThePresent(cmp.Or(s.opaque, source.Literals[s.literal].Source))
	})
}

// Append appends the values of the lifted literals of a statement that fits.
func (l *Literals) Append(task *cpu.Task, args []types.Value, env *builtin.Env, source *parse.Statement) ([]types.Value, error) {
	room := len(source.Text) + types.MaxExpansion
	for i := range l.slots {
		s := &l.slots[i]
		args = append(args, types.Null())
		var err error
		if last, literal := args[len(args)-1:], source.Literals[s.literal]; literal.IsList() {
			err = s.readList(task, last, env, source, literal)
		} else {
			err = s.read(last, env, source, literal)
		}
		if err != nil {
			return nil, err
		}
		if room -= args[len(args)-1].Expansion(); room < 0 {
			return nil, types.ErrExpansion()
		}
	}
	return args, nil
}

// read sets the one element of into.
func (s *slot) read(into []types.Value, env *builtin.Env, source *parse.Statement, literal parse.Literal) error {
	into[0] = types.NewText(s.text(literal))
	if s.input.Result == types.Text {
		return nil
	}
	if value, ok := s.readUsual(into[0].Text(), env); ok {
		into[0] = value
		return nil
	}
	value, err := s.input.Call(env, into)
	if err != nil {
		located := *sqlstate.From(err)
		located.Position = parse.Position(source.Text, literal.Start)
		return &located
	}
	// A number is a numeric first, and those have no negative zero.
	if literal.Kind != parse.String && value.Kind() == types.KindFloat && value.Float() == 0 {
		value = types.NewFloat(0)
	}
	into[0] = value
	return nil
}

// readUsual is a short way for the bounds of time windows.
func (s *slot) readUsual(text string, env *builtin.Env) (_ types.Value, ok bool) {
	if s.input.Result == types.Timestamptz && s.input.Name == builtin.CastName {
		micros, ok := types.ParseISO(types.Timestamptz, text, env.Zone)
		return types.NewTimestamp(micros), ok
	}
	return s.interval, !s.interval.IsNull() && text == s.intervalText
}

// readList is read for a list, which becomes an array.
func (s *slot) readList(task *cpu.Task, into []types.Value, env *builtin.Env, source *parse.Statement, list parse.Literal) (err error) {
	defer task.Pause()
	pacer, room := cpu.Pacer{Task: task}, len(list.Source)+types.MaxExpansion
	into[0] = types.CollectArray(func(yield func(types.Value) bool) {
		for item := range list.Items() {
			pacer.Step()
			err = s.read(into, env, source, item)
			if room -= into[0].Expansion(); err == nil && room < 0 {
				err = types.ErrExpansion()
			}
			if err != nil || !yield(into[0]) {
				return
			}
		}
	})
	return err
}

// literalTracker records what binding does with each literal. One that it never
// lifts, or also reads, is pinned.
type literalTracker struct {
	source       []parse.Literal
	lifted, read []bool
	shared       map[sharedLiteral]int
	result       Literals
}

type sharedLiteral struct {
	source string
	as     types.Type
}

func newLiteralTracker(source []parse.Literal) literalTracker {
	return literalTracker{
		source: source,
		lifted: make([]bool, len(source)),
		read:   make([]bool, len(source)),
		shared: map[sharedLiteral]int{},
	}
}

// find returns the literal that the parser read as the given constant, or -1.
func (t *literalTracker) find(at int32, text string, quoted bool) int {
	i, found := t.startingAt(at)
	if !found || t.source[i].Kind == parse.Opaque || (t.source[i].Kind == parse.String) != quoted || t.source[i].Value() != text {
		return -1
	}
	return i
}

func (t *literalTracker) startingAt(at int32) (literal int, found bool) {
	return slices.BinarySearchFunc(t.source, int(at), func(l parse.Literal, at int) int { return cmp.Compare(l.Start, at) })
}

// lift returns the number of the literal's slot. If share is set, an equal literal
// may already have one.
func (t *literalTracker) lift(literal int, input *builtin.Function, share bool) int {
	t.lifted[literal] = true
	key := sharedLiteral{t.source[literal].Source, input.Result}
	if number, ok := t.shared[key]; ok && share {
		t.result.twins = append(t.result.twins, twin{t.result.slots[number].literal, literal})
		return number
	}
	lifted := slot{literal: literal, input: input}
	if source := t.source[literal]; input.Result == types.Interval && source.Kind == parse.String {
		// A wrong one is refused when it is read.
		if value, err := input.Call(new(builtin.Env), []types.Value{types.NewText(source.Value())}); err == nil {
			lifted.interval, lifted.intervalText = value, strings.Clone(source.Value())
		}
	}
	t.result.slots = append(t.result.slots, lifted)
	if share {
		t.shared[key] = len(t.result.slots) - 1
	}
	return len(t.result.slots) - 1
}

// liftOpaque is lift for a string that the scanner has found, but cannot read. Equal ones share a slot.
func (t *literalTracker) liftOpaque(at int32, text string, input *builtin.Function) (number int, ok bool) {
	// The parser's string starts at its prefix, and the scanner's at its quote.
	literal, _ := t.startingAt(at)
	if literal == len(t.source) || at == nowhere || t.source[literal].Start > int(at)+len("U&") || t.source[literal].IsList() || text == "" {
		return 0, false
	}
	number = slices.IndexFunc(t.result.slots, func(s slot) bool { return s.opaque == text && s.input.ID == input.ID })
	if number < 0 {
		number, t.result.slots = len(t.result.slots), append(t.result.slots, slot{literal: literal, input: input, opaque: text})
	}
	return number, true
}

func (t *literalTracker) finish() Literals {
	for i, literal := range t.source {
		if t.read[i] || !t.lifted[i] {
			t.result.pins = append(t.result.pins, pin{i, strings.Clone(literal.Source), t.read[i]})
		}
	}
	return t.result
}

// pending is a literal or parameter whose use has yet to decide its type. It must
// go through coerce before it becomes part of a plan.
type pending struct {
	// Const holds the literal's text, or NULL. Its type is the literal's own.
	plan.Const
	at     int32
	clause clause
	// literal is a position in the statement's literals, or -1.
	literal int
	// stored says that it is written in a stored definition, and not in the statement.
	stored bool
	// parameter counts from 1, and is 0 for a literal.
	parameter int
	// input, if it is set, reads the literal in the place of its type's own function.
	input *builtin.Function
}

func (b *binder) constant(node *pg.A_Const, s *scope) plan.Expr {
	p := &pending{Const: plan.Const{Type: types.Unknown}, at: node.Location, clause: s.level.clause, literal: -1, stored: b.stored}
	var text string
	switch value := node.Val.(type) {
	case nil:
		return p
	case *pg.A_Const_Boolval:
		return boolean(value.Boolval.Boolval)
	case *pg.A_Const_Sval:
		text = value.Sval.Sval
	case *pg.A_Const_Ival:
		text, p.Type = strconv.Itoa(int(value.Ival.Ival)), types.Int4
	case *pg.A_Const_Fval:
		text, p.Type = value.Fval.Fval, types.Numeric
		if strings.ContainsAny(text, "xXoObB_") {
			if whole, err := strconv.ParseInt(text, 0, 64); err == nil {
				text = strconv.FormatInt(whole, 10)
			}
		}
		switch parse.NumberKind(text) {
		case parse.Int4:
			p.Type = types.Int4
		case parse.Int8:
			p.Type = types.Int8
		default:
		}
	default:
		b.refuse(node.Location, "a bit string")
	}
	p.Value = types.NewText(text)
	if !b.stored {
		p.literal = b.literals.find(node.Location, text, p.Type == types.Unknown)
	}
	return p
}

func (b *binder) parameter(node *pg.ParamRef) plan.Expr {
	number := int(node.Number)
	if number < 1 || number > len(b.statement.Parameters) {
		b.fail(node.Location, pgerrcode.UndefinedParameter, "there is no parameter $%d", number)
	}
	if known := b.statement.Parameters[number-1]; known != types.Unknown {
		return plan.Param{Index: number - 1, Type: known}
	}
	return &pending{Const: plan.Const{Type: types.Unknown}, at: node.Location, parameter: number}
}

// settle gives a pending value the wanted type, if it can be read as that type, and
// otherwise its own.
func (b *binder) settle(p *pending, wanted types.Type) plan.Expr {
	if p.parameter > 0 {
		inferred := &b.statement.Parameters[p.parameter-1]
		if *inferred == types.Unknown {
			*inferred = wanted
		}
		return plan.Param{Index: p.parameter - 1, Type: *inferred}
	}
	if p.Value.IsNull() {
		return plan.Const{Type: wanted}
	}
	quoted := p.Type == types.Unknown
	widens := wanted == types.Numeric || wanted == types.Float8 || wanted == types.Int8 && p.Type == types.Int4
	if !quoted && !widens {
		wanted = p.Type
	}
	input := cmp.Or(p.input, b.castFunction(p.at, types.Unknown, wanted, builtin.Explicit))
	if quoted {
		b.noteLiteral(p, input)
	}
	// Times differ from one run of a query to the next wherever they are written.
	varies := holdsTimes(wanted) || p.clause.name != windowDefinitionClause && slices.Contains(b.varied, p.literal)
	if p.literal >= 0 && (p.clause.lifts || varies) {
		// Where expressions are matched, equal literals must become equal parameters.
		number := b.literals.lift(p.literal, input, p.input == nil && (!p.clause.lifts || quoted && !p.clause.holdsData))
		return plan.Param{Index: len(b.statement.Parameters) + number, Type: wanted}
	}
	if p.literal >= 0 {
		b.literals.read[p.literal] = true
	} else if holdsTimes(wanted) && !p.stored {
		if number, ok := b.literals.liftOpaque(p.at, p.Value.Text(), input); ok {
			return plan.Param{Index: len(b.statement.Parameters) + number, Type: wanted}
		}
	}
	if !quoted && wanted == types.Float8 {
		return b.settle(p, types.Numeric)
	}
	if quoted && p.stored && wanted == types.Regclass {
		return &plan.Call{Func: input, Args: []plan.Expr{b.storedRelation(p.Const)}, Type: wanted}
	}
	if input.Volatility != builtin.Immutable && wanted != types.Interval {
		return &plan.Call{Func: input, Args: []plan.Expr{p.Const}, Type: wanted}
	}
	value, err := input.Call(&builtin.Env{}, []types.Value{p.Value})
	b.check(p.at, err)
	return b.counted(value, wanted)
}

func boolean(value bool) plan.Const { return plan.Const{Value: types.NewBool(value), Type: types.Bool} }

func integer(value int64) plan.Const { return plan.Const{Value: types.NewInt(value), Type: types.Int4} }
