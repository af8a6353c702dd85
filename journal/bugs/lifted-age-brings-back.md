# An event that expired while its age limit was being lifted showed again

**Found by.** A developer or a reviewer of the fixes that followed the outside review. Which of them was not recorded.

**How it showed.** With a slow registry, a read during the change found an event gone, and a read after it showed the event.

**Cause.** The change writes down what has expired when it is proposed. Reads went on hiding by the old limit until it was made, on that leader or on its successor.

**Fix.** A change that loosens an age now closes the stream first, as one that loosens a count does, and writes down what had expired when the closed ballot was won. While a stream is closed and only its age
limit hides some event, every leader refuses reads and new tails, and lets no tail skip. The client retries. The models in `testing/spec/` do not cover this.

**Test.** `LiftedAgeTest`. `RetentionTest.theAnswerToANewLimitSaysWhatTheNextReadShows` required the wrong answer on its way, and now requires the reads during and after the change to agree.

**Cost.** Loosening an age takes one more election, and holds appends for that time. Any change that closes a stream with expired events now holds its reads too, since a successor cannot know which change it was.
That is usually some milliseconds, but if the registry stops just then, it lasts until the registry is back. No format changes.
