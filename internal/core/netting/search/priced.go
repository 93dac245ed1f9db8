package search

const (
	// A book is plainly contested if its members must give up a part in plainPart of the turnover.
	// Each counts for at most a part in plainMemberPart, so it takes more than eight of them.
	plainPart       = 25
	plainMemberPart = 200
	// A lack of securities counts for a part in securitiesPart. It spreads less, and the quick search deals well with it.
	securitiesPart = 3
	// quickPatience is the steps, for each entry, after which the auction has shown that a book is contested.
	// More than fewShort accounts must then be short, or a few hostile members would only have their book searched twice.
	quickPatience = 4
	fewShort      = 16
	// A book is priced for the sake of age if the quick search leaves out more than one in starvingPart of its entries again, for lack of cash.
	starvingPart = 1024
)

// chooseByPrices is choose for version 2. A book that is plainly contested gets the priced search at once.
// Any other gets the quick search, and the priced one too if that takes long, or leaves value to win, or starves carried entries.
// The deep search is left for the books that the priced search cannot mend. journal/69-priced-netting.md has the figures.
func (s *solver) chooseByPrices(p *problem, request Request) (leastLost Sum) {
	carried, pledged := len(request.Marks), s.pledge(p, request)
	leastLost = p.least.lost
	chosen := len(p.contested) > 0 || !request.Crowded && !s.plainlyContested(p)
	if chosen {
		s.patience = s.steps() + leastSteps + quickPatience*int64(len(s.entries)+request.Others)
		isBest := s.chooseQuickly(p)
		chosen = !s.gaveUp
		if isBest {
			leastLost = s.lost()
		}
		if chosen && !s.starves(p, carried, pledged) && (isBest || !s.promising(p.least, p.turnover, p.buyers)) {
			return leastLost
		}
	}
	s.worth = newSeniority(s.Book, p, carried, pledged)
	rival := s.rival()
	bound, mended := rival.searchByPrices(p, request.Bounded)
	s.meter = rival.meter
	if !mended && chosen && s.prompt && s.steps() >= s.limit {
		return greater(leastLost, bound) // There are no steps left to do better than the quick search did.
	}
	if !mended {
		rival = s.rival()
		// The priced search has had its steps from the deep search's share.
		rival.limit = min(s.limit, s.steps()+leastFairSteps+(deepShare-pricedShare)*int64(len(s.entries)))
		bound = greater(bound, rival.choose(p, Deep))
		s.meter = rival.meter
	}
	if !chosen || rival.lostWorth().Less(s.lostWorth()) {
		s.become(rival)
	}
	return greater(leastLost, bound)
}

// rival returns a solver that has left nothing out yet, and that goes on counting this one's steps.
func (s *solver) rival() *solver {
	d := s.clone()
	clear(d.out)
	clear(d.wanting)
	for a, net := range s.net {
		d.balance[a] = net.Add(s.held[a])
	}
	other := newSolver(d)
	other.limit = s.limit
	other.rough = s.rough
	other.prompt = s.prompt
	other.worth = s.worth
	other.add([]meter{s.meter})
	return other
}

// become takes over a rival's choice, and keeps its own count of steps.
func (s *solver) become(rival *solver) {
	own, steps := s.draft, s.meter
	*own = *rival.draft
	*s = *rival
	s.draft = own
	s.meter = steps
}

// plainlyContested reports whether so many members lack so much that the quick search would be the slower, and the worse.
func (s *solver) plainlyContested(p *problem) bool {
	counted, total := make([]int64, s.members), int64(0)
	for _, need := range p.least.needs {
		own := &counted[s.accounts[need.from].Member()]
		amount := min(need.amount, p.turnover/plainMemberPart-*own)
		*own += amount
		if s.side(need.from) == delivery {
			amount /= securitiesPart
		}
		total = cappedAdd(total, amount)
	}
	s.step(len(p.least.needs))
	return total > p.turnover/plainPart
}

// starves reports whether carried entries that are not proved impossible lack only cash: more than a few, or one that is pledged.
func (s *solver) starves(p *problem, carried int, pledged []bool) bool {
	count := 0
	for _, i := range s.excluded() {
		if int(s.index[i]) < carried && !p.least.impossible[i] && s.covered(s.entries[i][delivery]) {
			count++
			if pledged != nil && pledged[i] {
				count += len(s.entries)
			}
		}
	}
	s.look(len(s.excluded()))
	return count > len(s.entries)/starvingPart
}
