# Sites: rings within rings

Racks stand in pods and zones, and the links between those are narrow. The ring of domains was in order of arrival, so
it crossed those links at random: with 18 racks in three sites, 5.3 copies entered a site, and a load with a floor of
12.8 s took 47.9.
