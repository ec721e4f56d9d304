package segment

const phrasesID = 1

// phrases is the dictionary of small pages: what most events' text has, by the protocol and the commonest lexicons.
// It is part of format 3, and must never change.
const phrases = "" +
	"\xa2atg#syncbop\x01\xa5cdidx did:web:\xa2ath#accountbop\x01\xa4cdidfactive\xf4fstatuskdeactivatedgdeleteditakendown" +
	"\xa2ati#identitybop\x01\xa4cdidx did:plc:Zfhandle.bsky.social" +
	"e$typevapp.bsky.actor.profilefavatarfbannerkdisplayNamee$typewapp.bsky.graph.listitemdlist/app.bsky.graph.list/3" +
	"e$typex\x18app.bsky.feed.threadgateeallowe$typevapp.bsky.feed.postgatedpostnembeddingRules" +
	"eembed\xa2e$typeuapp.bsky.embed.recordfrecorde$typetapp.bsky.embed.videoevideohmimeTypeivideo/mp4" +
	"eembed\xa2e$typewapp.bsky.embed.externalhexternal\xa4curixhttps://www.ethumbetitlexkdescriptionx" +
	"eembed\xa2e$typeuapp.bsky.embed.imagesfimages\x81\xa3calt`eimage\xa4cref\xd8*X%\x00\x01U\x12 dsize\x1a\x00" +
	"e$typedblobhmimeTypejimage/jpegkaspectRatio\xa2ewidth\x19fheight\x19" +
	"ffacets\x81\xa2eindex\xa2gbyteEnd\x18ibyteStart\x18hfeatures\x81\xa2ctage$typex\x1bapp.bsky.richtext.facet#tag" +
	"e$typex\x1fapp.bsky.richtext.facet#mentione$typex\x1capp.bsky.richtext.facet#link" +
	"\xa5dtextxe$typerapp.bsky.feed.postelangs\x81benereply\xa2droot\xa2ccidx;bafyreifparent\xa2ccidx;bafyrei" +
	"\x1a\xa2atg#commitbop\x01\xaccops\x81\xa4ccid\xf6dpathx dprev\x00factionfupdatefactionfdeletecrevm3" +
	"\x03\x8e\x01\x1a\xa2atg#commitbop\x01\xaccops\x81\xa3ccid\x02Kdpathx app.bsky.feed.post/3" +
	"\x03\x91\x01\x1a\xa2atg#commitbop\x01\xaccops\x81\xa3ccid\x02Ndpathx#app.bsky.graph.follow/3" +
	"\x03\x90\x01\x1a\xa2atg#commitbop\x01\xaccops\x81\xa3ccid\x02Mdpathx\"app.bsky.feed.repost/3" +
	"\xa3e$typetapp.bsky.graph.block\xa3e$typeuapp.bsky.graph.followgsubjectx did:plc:" +
	"\xa4cvia\xa2ccidx;bafyreie$typetapp.bsky.feed.repostgsubject\xa2ccidx;bafyreicurixHat://did:plc:/app.bsky.feed.repost/3" +
	"\x03\x8e\x01\x1a\xa2atg#commitbop\x01\xaccops\x81\xa3ccid\x02Kdpathx app.bsky.feed.like/3factionfcreatecrevm3" +
	"cseqhhdrepox did:plc:dtimex\x1820Zeblobs\x80esincem3fblocks\x97\x04;\t:\xa2eroots\x81\x03\tgversion\x01" +
	"\xd4\x01\xd4\x01\xa3e$typerapp.bsky.feed.likegsubject\xa2ccidx;bafyreicurixFat://did:plc:/app.bsky.feed.post/3icreatedAtx\x1820" +
	"Z\xbc\x01\x84\x01\xa6cdidx did:plc:crevm3csigX@ddata\x00\x0fdprev\xf6gversion\x03r\afcommit\x03\x19frebase\xf4ftooBig\xf4hprevData\x00\x02\x00"
