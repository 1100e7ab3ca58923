package catalog

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"

	"shoal/internal/values/version"
)

// ErrUnknown means that a catalog has something which this program does not know. Any edit would erase that.
var ErrUnknown = errors.New("the catalog is of a newer release")

// Decode reads a catalog's JSON.
func Decode(encoded []byte) (*Catalog, error) {
	c := new(Catalog)
	isOld, err := c.decode(encoded)
	if err == nil && isOld {
		err = c.upgrade(encoded)
	}
	return c, err
}

// decode replaces c. Only what is older than cluster versions may have unknown fields, which have since been removed.
func (c *Catalog) decode(encoded []byte) (isOld bool, _ error) {
	*c = Catalog{}
	decoder := json.NewDecoder(bytes.NewReader(encoded))
	decoder.DisallowUnknownFields()
	if strictErr := decoder.Decode(c); strictErr != nil {
		*c = Catalog{}
		if err := json.Unmarshal(encoded, c); err != nil {
			return false, err
		}
		if c.ClusterVersion != 0 {
			return false, errors.Join(version.Own().CheckCluster(c.ClusterVersion), fmt.Errorf("%w: %w", ErrUnknown, strictErr))
		}
	}
	if isOld = c.ClusterVersion == 0; isOld {
		c.ClusterVersion = version.V5
	}
	return isOld, nil
}
