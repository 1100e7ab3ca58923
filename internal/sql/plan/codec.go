package plan

import (
	"fmt"
	"reflect"
	"slices"

	"shoal/internal/sql/builtin"
	"shoal/internal/values/types"
	"shoal/internal/values/wire"
)

// fragmentVersion must rise whenever a type in wireTypes, or the list itself, changes.
const fragmentVersion = 5

// wireTypes numbers the nodes and expressions that a fragment can hold, from 1.
var wireTypes = Map([]any{
	Column{}, Const{}, Param{}, &Call{}, &Relabel{}, &Compare{}, &And{}, &Or{}, &Not{}, &IsNull{}, &In{},
	&Quantified{}, &Case{}, &Coalesce{}, &Array{}, &Subquery{}, KeyName{},
	&Values{}, &FunctionScan{}, &Filter{}, &Project{}, &Join{}, &Aggregate{}, &DistinctOn{}, &Window{}, &Sort{},
	&Limit{}, &SetOp{}, &GapFill{}, &Shipped{}, &EachBatch{}, &RowScan{}, &ReadingScan{}, &SummaryScan{}, &RollupScan{},
}, reflect.TypeOf)

// Encode returns f as it is sent to replicas: the version, and then every field in
// the order of its declaration. It goes with every request, so unlike gob it does
// not describe its types.
func (f Fragment) Encode() []byte {
	return appendField([]byte{fragmentVersion}, reflect.ValueOf(f))
}

// DecodeFragment reads what Fragment.Encode wrote.
func DecodeFragment(data []byte) (Fragment, error) {
	r := wire.NewReader(data)
	if version := r.Byte(); version != fragmentVersion {
		return Fragment{}, fmt.Errorf("query fragment has format %d, and this node knows %d", version, fragmentVersion)
	}
	var f Fragment
	if err := readField(&r, reflect.ValueOf(&f).Elem()); err != nil {
		return Fragment{}, fmt.Errorf("query fragment: %w", err)
	}
	return f, nil
}

func appendField(dst []byte, v reflect.Value) []byte {
	switch v.Kind() {
	case reflect.Interface:
		if v.IsNil() {
			return append(dst, 0)
		}
		number := slices.Index(wireTypes, v.Elem().Type()) + 1
		if number == 0 {
			panic(fmt.Sprintf("BUG: %s in a fragment", v.Elem().Type()))
		}
		return appendField(wire.AppendUint(dst, number), v.Elem())
	case reflect.Pointer:
		dst = wire.AppendBool(dst, !v.IsNil())
		if v.IsNil() {
			return dst
		}
		if function, ok := v.Interface().(*builtin.Function); ok {
			return wire.AppendBytes(dst, function.ID)
		}
		return appendField(dst, v.Elem())
	case reflect.Struct:
		if value, ok := v.Interface().(types.Value); ok {
			return types.AppendValue(dst, value)
		}
		for i := range v.NumField() {
			dst = appendField(dst, v.Field(i))
		}
		return dst
	case reflect.Slice, reflect.Array:
		dst = wire.AppendUint(dst, v.Len())
		for i := range v.Len() {
			dst = appendField(dst, v.Index(i))
		}
		return dst
	case reflect.String:
		return wire.AppendBytes(dst, v.String())
	case reflect.Bool:
		return wire.AppendBool(dst, v.Bool())
	case reflect.Int, reflect.Int32:
		return wire.AppendInt(dst, v.Int())
	default:
		return wire.AppendUint(dst, v.Uint())
	}
}

func readField(r *wire.Reader, v reflect.Value) error {
	switch v.Kind() {
	case reflect.Interface:
		return readInterface(r, v)
	case reflect.Pointer:
		return readPointer(r, v)
	case reflect.Struct:
		if value, ok := v.Addr().Interface().(*types.Value); ok {
			*value = types.ReadValue(r)
			break
		}
		return readEach(r, v.NumField(), v.Field)
	case reflect.Slice:
		if n := r.Count(); n > 0 {
			v.Set(reflect.MakeSlice(v.Type(), n, n))
		}
		return readEach(r, v.Len(), v.Index)
	case reflect.Array:
		if r.Count() != v.Len() {
			r.Fail()
		}
		return readEach(r, v.Len(), v.Index)
	case reflect.String:
		v.SetString(r.Text())
	case reflect.Bool:
		v.SetBool(r.Bool())
	case reflect.Int, reflect.Int32:
		v.SetInt(r.Int())
	default:
		v.SetUint(r.Uint())
	}
	return r.Err()
}

func readEach(r *wire.Reader, n int, item func(int) reflect.Value) error {
	for i := range n {
		if err := readField(r, item(i)); err != nil {
			return err
		}
	}
	return r.Err()
}

func readInterface(r *wire.Reader, v reflect.Value) error {
	number := r.Uint()
	if number == 0 {
		return r.Err()
	}
	if number > uint64(len(wireTypes)) || !wireTypes[number-1].AssignableTo(v.Type()) {
		return wire.ErrMalformed
	}
	concrete := reflect.New(wireTypes[number-1]).Elem()
	err := readField(r, concrete)
	v.Set(concrete)
	return err
}

func readPointer(r *wire.Reader, v reflect.Value) (err error) {
	if !r.Bool() {
		return r.Err()
	}
	if function, ok := v.Addr().Interface().(**builtin.Function); ok {
		*function, err = builtin.Lookup(r.Text())
		return err
	}
	v.Set(reflect.New(v.Type().Elem()))
	return readField(r, v.Elem())
}
