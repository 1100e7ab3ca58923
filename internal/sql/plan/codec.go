package plan

import (
	"fmt"
	"reflect"
	"slices"

	"shoal/internal/sql/builtin"
	"shoal/internal/values/types"
	"shoal/internal/values/version"
	"shoal/internal/values/wire"
)

// Encode returns f as it is sent to replicas: its format, and then each field of that format in the order
// of its declaration. It goes with every request, so unlike gob it does not describe its types.
func (f Fragment) Encode() []byte {
	encoded, _ := encode(reflect.ValueOf(f))
	return encoded
}

// Needs returns the oldest cluster version at which every node can run f.
func (f Fragment) Needs() version.Cluster {
	_, needs := encode(reflect.ValueOf(f))
	return needs
}

// DecodeFragment reads what Fragment.Encode wrote.
func DecodeFragment(data []byte) (f Fragment, err error) {
	if err := decode(data, reflect.ValueOf(&f).Elem()); err != nil {
		return Fragment{}, fmt.Errorf("query fragment: %w", err)
	}
	return f, nil
}

// encode uses the oldest format that holds all of v.
func encode(v reflect.Value) ([]byte, version.Cluster) {
	e := encoder{cluster: firstVersion, needs: firstVersion}
	for {
		if encoded := e.appendField([]byte{formatOf(e.cluster)}, v); e.needs == e.cluster {
			return encoded, e.cluster
		}
		e.cluster = e.needs
	}
}

func decode(data []byte, v reflect.Value) error {
	d := decoder{Reader: wire.NewReader(data)}
	format := d.Byte()
	if d.cluster = max(firstVersion, version.Cluster(format)); format != formatOf(d.cluster) || d.cluster > version.Own().Newest {
		return fmt.Errorf("it has format %d, and this node knows %d to %d", format, formatOf(firstVersion), formatOf(version.Own().Newest))
	}
	return d.readField(v)
}

// encoder writes the format of cluster. Its bytes are of no use if needs ends above that.
type encoder struct {
	cluster version.Cluster
	// needs is the newest version of anything that it has met in use.
	needs version.Cluster
}

type decoder struct {
	wire.Reader
	cluster version.Cluster
}

func (e *encoder) appendField(dst []byte, v reflect.Value) []byte {
	switch v.Kind() {
	case reflect.Interface:
		if v.IsNil() {
			return append(dst, 0)
		}
		number := slices.IndexFunc(wireTypes, func(t wireType) bool { return t.Type == v.Elem().Type() }) + 1
		if number == 0 {
			panic(fmt.Sprintf("BUG: %s in a fragment", v.Elem().Type()))
		}
		e.needs = max(e.needs, wireTypes[number-1].since)
		return e.appendField(wire.AppendUint(dst, number), v.Elem())
	case reflect.Pointer:
		dst = wire.AppendBool(dst, !v.IsNil())
		if v.IsNil() {
			return dst
		}
		if function, ok := v.Interface().(*builtin.Function); ok {
			e.needs = max(e.needs, function.Since)
			return wire.AppendBytes(dst, function.ID)
		}
		return e.appendField(dst, v.Elem())
	case reflect.Struct:
		if value, ok := v.Interface().(types.Value); ok {
			return types.AppendValue(dst, value)
		}
		for i, since := range fieldVersions(v.Type()) {
			if since <= e.cluster {
				dst = e.appendField(dst, v.Field(i))
			} else if !isUnset(v.Field(i)) {
				e.needs = max(e.needs, since)
			}
		}
		return dst
	case reflect.Slice, reflect.Array:
		dst = wire.AppendUint(dst, v.Len())
		for i := range v.Len() {
			dst = e.appendField(dst, v.Index(i))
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

func (d *decoder) readField(v reflect.Value) error {
	switch v.Kind() {
	case reflect.Interface:
		return d.readInterface(v)
	case reflect.Pointer:
		return d.readPointer(v)
	case reflect.Struct:
		if value, ok := v.Addr().Interface().(*types.Value); ok {
			*value = types.ReadValue(&d.Reader)
			break
		}
		return d.readStruct(v)
	case reflect.Slice:
		if n := d.Count(); n > 0 {
			v.Set(reflect.MakeSlice(v.Type(), n, n))
		}
		return d.readElements(v)
	case reflect.Array:
		if d.Count() != v.Len() {
			d.Fail()
		}
		return d.readElements(v)
	case reflect.String:
		v.SetString(d.Text())
	case reflect.Bool:
		v.SetBool(d.Bool())
	case reflect.Int, reflect.Int32:
		v.SetInt(d.Int())
	default:
		v.SetUint(d.Uint())
	}
	return d.Err()
}

func (d *decoder) readStruct(v reflect.Value) error {
	for i, since := range fieldVersions(v.Type()) {
		if since > d.cluster {
			continue
		}
		if err := d.readField(v.Field(i)); err != nil {
			return err
		}
	}
	return d.Err()
}

func (d *decoder) readElements(v reflect.Value) error {
	for i := range v.Len() {
		if err := d.readField(v.Index(i)); err != nil {
			return err
		}
	}
	return d.Err()
}

func (d *decoder) readInterface(v reflect.Value) error {
	number := d.Uint()
	if number == 0 {
		return d.Err()
	}
	if number > uint64(len(wireTypes)) || !wireTypes[number-1].AssignableTo(v.Type()) {
		return wire.ErrMalformed
	}
	concrete := reflect.New(wireTypes[number-1].Type).Elem()
	err := d.readField(concrete)
	v.Set(concrete)
	return err
}

func (d *decoder) readPointer(v reflect.Value) (err error) {
	if !d.Bool() {
		return d.Err()
	}
	if function, ok := v.Addr().Interface().(**builtin.Function); ok {
		*function, err = builtin.Lookup(d.Text())
		return err
	}
	v.Set(reflect.New(v.Type().Elem()))
	return d.readField(v.Elem())
}
