# A sixth hunt

The whole system was divided once more among reviewers who had written none of it. The hunt began at 8b4a074.
