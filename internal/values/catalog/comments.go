package catalog

import "maps"

// Comments has a relation's comment under "", and its columns' under their names. It never changes.
type Comments map[string]string

// With returns the comments with one replaced. An empty text removes it.
func (c Comments) With(column, text string) Comments {
	next := Comments{}
	maps.Copy(next, c)
	if next[column] = text; text == "" {
		delete(next, column)
	}
	if len(next) == 0 {
		return nil
	}
	return next
}
