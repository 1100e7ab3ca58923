package wiretest

import (
	"hash/crc32"
	"reflect"
	"strings"
)

// Sample returns a value with every field set, unexported ones too, and one element in each slice. A field's
// value follows from its name, so that one which is not encoded can be added without changing the others.
func Sample[T any]() *T {
	sample := new(T)
	fill(reflect.ValueOf(sample).Elem(), "")
	return sample
}

func fill(v reflect.Value, path string) {
	const deepest = 6
	number := 1 + crc32.ChecksumIEEE([]byte(path))%120
	switch {
	case strings.Count(path, ".") > deepest:
	case v.CanInt():
		v.SetInt(int64(number))
		if v.Type().String() == "time.Duration" {
			v.SetInt(int64(number) * 1e6)
		}
	case v.CanUint():
		v.SetUint(uint64(number))
	case v.CanFloat():
		v.SetFloat(float64(number) + 0.5)
	case v.Kind() == reflect.Bool:
		v.SetBool(number%4 != 0)
	case v.Kind() == reflect.String:
		v.SetString(path[strings.LastIndex(path, ".")+1:])
	case v.Kind() == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(v.Elem(), path)
	case v.Kind() == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		fill(v.Index(0), path)
	case v.Kind() == reflect.Array:
		for i := range v.Len() {
			fill(v.Index(i), path+strings.Repeat("'", i))
		}
	case v.Kind() == reflect.Struct && !isForeign(v.Type()):
		for field, value := range v.Fields() {
			fill(reflect.NewAt(field.Type, value.Addr().UnsafePointer()).Elem(), path+"."+field.Name)
		}
	}
}

func isForeign(t reflect.Type) bool {
	return t.PkgPath() != "" && !strings.HasPrefix(t.PkgPath(), "shoal/")
}
