# A fifth hunt

The whole system was divided among reviewers who had written none of it. Each began at 5d364da.
