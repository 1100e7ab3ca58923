package lineproto

import (
	"fmt"
	"slices"
)

// mapTags gives a line the names that its token's TagMap makes of it, and leaves the tags that were used for them out of its sensors' names.
func (d *Decoder) mapTags(named *[otherTag][]byte) error {
	sensor := named[sensorTag]
	for role, template := range d.rules.Tags.Names {
		name := d.mapped[role][:0]
		for part := range template.Parts() {
			switch at := slices.IndexFunc(d.otherTags, func(t tag) bool { return string(t.key) == part.Tag }); {
			case at >= 0:
				// A name that is cut here is still too long.
				value := d.otherTags[at].value
				name, d.otherTags[at].role = append(name, value[:min(len(value), maxTokenBytes)]...), tagRole(role)
			case part.Tag == roleKeys[sensorTag] && sensor != nil:
				name, named[sensorTag] = append(name, sensor[:min(len(sensor), maxTokenBytes)]...), nil
			case part.Text == "":
				return fmt.Errorf("tag %q is missing, from which this token takes the %s", part.Tag, roleKeys[role])
			default:
				name = append(name, part.Text...)
			}
		}
		d.mapped[role], named[role] = name, name
	}
	if len(d.measurement) > 0 {
		name := append(d.mapped[sensorTag][:0], d.measurement...)
		if named[sensorTag] != nil {
			name = append(append(name, '.'), named[sensorTag]...)
		}
		d.mapped[sensorTag], named[sensorTag] = name, name
	}
	return nil
}

// deviceKey returns the key of the tag whose value is a device's own name and decides nothing else, or "".
func (r *Rules) deviceKey() string {
	if r.Tags == nil {
		return roleKeys[deviceTag]
	}
	parts := slices.Collect(r.Tags.Names[deviceTag].Parts())
	if len(parts) != 1 || parts[0].Tag == roleKeys[sensorTag] || isQuality([]byte(parts[0].Tag)) {
		return ""
	}
	for _, template := range r.Tags.Names[:deviceTag] {
		for part := range template.Parts() {
			if part.Tag == parts[0].Tag {
				return ""
			}
		}
	}
	return parts[0].Tag
}
