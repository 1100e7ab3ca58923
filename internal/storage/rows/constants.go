package rows

import (
	"slices"
	"strings"
	"sync"
)

// constants holds lists that repeat one text, for cached tables to share. Every table of a group has a plant
// and a line that are the same in all its rows, and the collector would follow each of those pointers.
type constants struct {
	mu    sync.Mutex
	lists map[string][]string
}

// share replaces the table's constant columns of text. Nobody may have read the table yet.
func (c *constants) share(t *Table) {
	const fewestRows, mostRows, longestText = 16, 1024, 256
	for i := range t.Columns {
		texts := t.Columns[i].Strings
		if n := len(texts); n >= fewestRows && n <= mostRows && len(texts[0]) <= longestText &&
			!slices.ContainsFunc(texts, func(text string) bool { return text != texts[0] }) {
			t.Columns[i].Strings = c.repeat(texts[0], n)
		}
	}
}

func (c *constants) repeat(text string, count int) []string {
	const mostLists = 512
	c.mu.Lock()
	defer c.mu.Unlock()
	list := c.lists[text]
	if len(list) < count {
		if c.lists == nil || len(c.lists) == mostLists {
			c.lists = map[string][]string{}
		}
		list = slices.Repeat([]string{strings.Clone(text)}, count+count/4)
		c.lists[list[0]] = list
	}
	return list[:count:count]
}
