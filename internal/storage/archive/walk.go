package archive

// Walk fetches, in a fixed order, each blob that an empty archive needs to load the contents. Those are the days' lists, the
// lasting volumes, and the serial ones that are not archived. Kept, unless it is nil, is given the blobs that those keep, once each.
func (c Contents) Walk(fetch Fetch, kept func(Hash) error) error {
	seen := map[Hash]bool{}
	visit := func(volume Hash) error {
		data, err := fetch(volume)
		if err != nil || kept == nil {
			return err
		}
		blobs, _, err := split(data)
		for _, blob := range blobs {
			if err == nil && !seen[blob] {
				seen[blob] = true
				err = kept(blob)
			}
		}
		return err
	}
	for _, s := range c.Days() {
		day, err := c.Day(s, fetch)
		if err != nil {
			return err
		}
		volumes := day.Lasting
		if s.Date >= c.From {
			volumes = append(day.SerialHashes(), volumes...)
		}
		for _, volume := range volumes {
			if err := visit(volume); err != nil {
				return err
			}
		}
	}
	return nil
}
